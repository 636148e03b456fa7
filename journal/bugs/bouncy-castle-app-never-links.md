# An app with another security provider links to no hub

**Found by** the script `service/bouncy-castle-app-never-links`.

**How it showed.** With Bouncy Castle first, every handshake failed, so nothing was saved.

**Cause.** The JDK's TLS does not know that provider's Ed25519 keys. It also takes X25519 from whichever provider is first, which Muster cannot change. Bouncy Castle's keys serve for that only in the forms that its jar has for newer Javas, and `muster.jar` left those out.

**Fix.** Muster's own key, certificate and context come from the JDK's providers, and `muster.jar` keeps those classes.

**Test.** `OtherProviderTest`. Only the script tries the bundled jar.

**Cost.** `muster.jar` is a multi-release jar.
