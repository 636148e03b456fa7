# A UTF-8 file was read as Windows text

**Found by** a tester's script, `utf8-mark-ignored-under-encoding`. Release 0.4.0 has it.

**How it showed.** A ledger was saved again as UTF-8, and imported by the same command, with `--encoding windows-1252`. Its stock moved from `café` to `cafÃ©`.

**Cause.** An encoding of single bytes reads nearly any file with no error.

**Fix.** Under another `--encoding`, a file that is valid UTF-8 and not all ASCII is refused. Looking only for the byte-order mark would have missed LibreOffice and Google Sheets, which write none. Reading such a file as UTF-8 would overrule the user on a guess.

**Test.** `ResavedSheetsTest`.

**Cost.** Under `--encoding`, a file is read once more, up to its first byte that is not UTF-8. A very short text in an encoding such as GBK can be valid UTF-8 by chance, and must then be saved as UTF-8.
