// Prints the RFC 6962 root of the first SIZE entries of a data directory or a backup. It uses only
// the file format in docs/storage.md, Go's tlog package and a zstd library.
package main

import (
	"encoding/binary"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/mod/sumdb/tlog"
)

const (
	frameHeaderBytes       = 8
	compressedBlockVersion = 2
)

var decoder, _ = zstd.NewReader(nil)

// merkleTree holds the nodes in the order that tlog defines.
type merkleTree struct {
	size   int64
	hashes []tlog.Hash
}

func (tree *merkleTree) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = tree.hashes[index]
	}
	return hashes, nil
}

// appendBlock takes the body of a block frame.
func (tree *merkleTree) appendBlock(block []byte) {
	version, block := block[0], block[1:]
	_, positionBytes := binary.Uvarint(block)
	entryCount := binary.BigEndian.Uint16(block[positionBytes:])
	block = block[positionBytes+2:]
	if version == compressedBlockVersion {
		var err error
		block, err = decoder.DecodeAll(block[8:8+binary.BigEndian.Uint32(block[4:])], nil)
		exitOnError(err)
	}
	for ; entryCount > 0; entryCount-- {
		length, lengthBytes := binary.Uvarint(block)
		end := lengthBytes + int(length)
		hashes, err := tlog.StoredHashes(tree.size, block[lengthBytes:end], tree)
		exitOnError(err)
		tree.hashes = append(tree.hashes, hashes...)
		tree.size++
		block = block[end:]
	}
}

func (tree *merkleTree) appendFile(path string) {
	content, err := os.ReadFile(path)
	exitOnError(err)
	for len(content) > frameHeaderBytes && content[frameHeaderBytes] <= compressedBlockVersion {
		end := frameHeaderBytes + int(binary.BigEndian.Uint32(content))
		if end > len(content) {
			return
		}
		tree.appendBlock(content[frameHeaderBytes:end])
		content = content[end:]
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	log.SetFlags(0)
	if len(os.Args) != 3 {
		log.Fatal("usage: merkle-root DATA_DIRECTORY SIZE")
	}
	size, err := strconv.ParseInt(os.Args[2], 10, 64)
	exitOnError(err)
	// The names start with the zero-padded first position, so Glob's order is the ledger's.
	paths, err := filepath.Glob(filepath.Join(os.Args[1], "entries", "0*"))
	exitOnError(err)
	tree := &merkleTree{}
	for _, path := range paths {
		if extension := filepath.Ext(path); extension == ".segment" || extension == ".partial" {
			tree.appendFile(path)
		}
	}
	if size < 1 || size > tree.size {
		log.Fatalf("SIZE=%d, expected 1 to the %d stored entries", size, tree.size)
	}
	root, err := tlog.TreeHash(size, tree)
	exitOnError(err)
	fmt.Printf("%x\n", root[:])
}
