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
	frameHeaderBytes      = 8
	zstdBlockVersion      = 2
	bitPackedBlockVersion = 3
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

// unpackEntries returns the lengths and entries of a bit-packed block.
func unpackEntries(packed []byte, entryCount uint16) (plain []byte) {
	var common, mask []byte
	wordCount, packed := packed[0], packed[1:]
	for ; wordCount > 0; wordCount-- {
		common, mask, packed = append(common, packed[:8]...), append(mask, packed[8:16]...), packed[16:]
	}
	for ; entryCount > 0; entryCount-- {
		length, lengthBytes := binary.Uvarint(packed)
		plain, packed = append(append(plain, packed[:lengthBytes]...), common...), packed[lengthBytes:]
		prefix, readBits := plain[len(plain)-len(common):], 0
		for bit := 0; bit < 8*len(mask); bit++ {
			if mask[bit/8]<<(bit%8)&0x80 != 0 {
				prefix[bit/8] |= packed[readBits/8] << (readBits % 8) & 0x80 >> (bit % 8)
				readBits++
			}
		}
		start := (readBits + 7) / 8
		end := start + int(length) - len(common)
		plain, packed = append(plain, packed[start:end]...), packed[end:]
	}
	return plain
}

// appendBlock takes the body of a block frame.
func (tree *merkleTree) appendBlock(block []byte) {
	version, block := block[0], block[1:]
	_, positionBytes := binary.Uvarint(block)
	entryCount := binary.BigEndian.Uint16(block[positionBytes:])
	block = block[positionBytes+2:]
	if version == zstdBlockVersion {
		var err error
		block, err = decoder.DecodeAll(block[8:8+binary.BigEndian.Uint32(block[4:])], nil)
		exitOnError(err)
	} else if version == bitPackedBlockVersion {
		block = unpackEntries(block[8:], entryCount)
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
	for len(content) > frameHeaderBytes && content[frameHeaderBytes] <= bitPackedBlockVersion {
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
