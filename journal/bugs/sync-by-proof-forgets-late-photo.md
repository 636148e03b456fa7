# A sync by proof forgets a late photo

Status: open

**Found by.** A tester, as a lead.

**How it showed.** An export leaves out a photo that is still on its way, and exits with 3. The other site ingests the record, so its next proof
covers it. The next `export --since PROOF` exits with 0 without the photo. The photo stays saved where it was.

**Cause.** A proof lists records, and says nothing of attachments.

**Fix.** None yet. Sending every attachment each time would undo `--since`. Looking at other exports in the same folder fails with a fresh
stick. The other site has to say what it lacks, which needs a new format. The manual says to keep the old proof after an exit with 3.

**Test.** `ExportFaultsTest.aSyncByProofBringsThePhotoThatTheLastOneLeftOut`, expected to fail.
