package muster.api.secret;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.stream.Stream;
import muster.proof.log.RecordProtection;
import org.jspecify.annotations.Nullable;

/** What came of a reader's attempt to open a protected record. */
public sealed interface Opening permits Plaintext, Opening.Unopened {
  /** Why only its clear fields can be shown. */
  enum Unopened implements Opening {
    SEALED("it is sealed, and takes a reader's key"),
    ENCRYPTED("it is encrypted, and takes its key from a hub or an export"),
    ERASED("it has been erased"),
    DAMAGED("its writer did not encrypt it properly");

    /** The field of a record's JSON that says so. */
    public static final String FIELD = "unopened";

    private final String why;

    Unopened(String why) {
      this.why = why;
    }

    /** Before any attempt. */
    public static Unopened of(RecordProtection protection) {
      return protection.sealing() == null ? ENCRYPTED : SEALED;
    }

    /** That of a record in an answer's JSON; null if it is plain or open. */
    public static @Nullable Unopened in(JsonNode report) {
      String said = report.path(FIELD).asText();
      return said.isEmpty()
          ? null
          : Stream.of(values())
              .filter(one -> one.text().equals(said))
              .findFirst()
              .orElse(ENCRYPTED);
    }

    public String text() {
      return name().toLowerCase(Locale.ROOT);
    }

    public String why() {
      return why;
    }
  }
}
