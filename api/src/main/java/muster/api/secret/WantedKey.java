package muster.api.secret;

import muster.proof.crypto.Hash;
import muster.proof.log.RecordId;

/** A protected record, with all of its header that is needed to check what is said of its key. */
public record WantedKey(RecordId id, Hash keyHash, String kind, String key, long timeMillis) {}
