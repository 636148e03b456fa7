package muster.api.secret;

import muster.proof.log.RecordKey;

/** What has become of a protected record's key. One that is withheld is an error, and no state. */
public sealed interface KeyState {
  record Held(RecordKey key) implements KeyState {}

  /** An order that the authority signed covers the record. */
  record Erased() implements KeyState {}
}
