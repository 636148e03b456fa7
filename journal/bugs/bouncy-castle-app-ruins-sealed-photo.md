# An app with another security provider ruins a sealed photo

**Found by** the script `saved/bouncy-castle-app-ruins-sealed-photo`.

**How it showed.** With Bouncy Castle first, up to 15 bytes at the end of a file were saved in the clear, and no reader could fetch it.

**Cause.** `FileKey` took any provider's AES-CTR, and relied on `update` giving out every byte. Only the JDK's does.

**Fix.** Muster names the JDK's provider for each cipher, key and certificate.

**Test.** `OtherProviderTest`.

**Cost.** Nothing.
