# Ordinary IDs were rejected as dates

A model-run check of the fix for month names found it: `SUB-2001` and `KAS-12` start with Turkish months, so even a file that 0.2.0 had paid was an error.

A second payment needs the rewritten ID to pass, and a spreadsheet writes no month in upper case or without its diacritics.
So the three-letter abbreviations that 0.2.0 accepted are errors only in a form that a spreadsheet writes. No spreadsheet program was run.

Cost: `kas-12` and longer names of months, such as `MART-12`, stay errors.

Test: `CsvReaderTest.acceptsIdWhosePrefixAbbreviatesAMonth`.
