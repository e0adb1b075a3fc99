# A file saved as Windows-1252 had false conflicts

An independent, model-run test of the clients found it, with „Weiß“, and with José as a file's last bytes.

Some pairs of Windows-1252 bytes are valid UTF-8, and a last byte that starts a sequence became U+FFFD. Detecting one encoding for the file fails if such a pair is its only text beyond ASCII.
Text from either encoding is hashed as the decoder would read its Windows-1252 form. The hash of 0.2.0 matches too. That costs a second hash for such rows.

Test: `EditedFileTest.recognizesFileThatIsSavedAsWindows1252` and `recognizesDetailsAsTheSecondReleaseDecodedThem`.
