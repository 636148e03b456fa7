# Hubs' packets lost the native cipher

**Seen.** After 0.4.0 a hub allocated 1.1 kB more for each record. Sealing a packet took 1.19 µs where it had taken 0.46, and far more until the JVM had compiled its cipher.

**Cause.** "Depend on no security provider that an app installs" named the JDK's provider for the packets' cipher. That kept out an app's provider, and also the one that a hub installs for itself.
The test of Corretto's cipher against the JDK's still passed, with the JDK's at both ends.

**Fix.** `NativeTls.gcm` names Muster's provider where it is installed, and otherwise the JDK's. `GcmProtectionTest` now checks which one each end has.
