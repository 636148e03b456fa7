# A control character keeps a closure out

Status: fixed

**Found by** the script `phones/control-character-keeps-closure-out`, on release 0.4.0.

**How it showed.** A remark with a vertical tab got 400 at every try, so the road stayed open.

**Cause.** JavaRosa writes `&#11;`, which XML 1.0 forbids.

**Fix.** Such a reference passes the parser inside a processing instruction, and is then put back as its character. Parsing as XML 1.1 was rejected: that still forbids `&#0;`, refuses raw characters that 1.0 allows, and changes U+2028.

**Test.** `FormRulesTest.aControlCharacterIsKeptAsJavaRosaWroteIt`.
