package muster.hub.api;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import muster.api.serve.ApiCertificate;
import muster.io.disk.BoundedFile;
import muster.proof.codec.Bytes;
import org.jspecify.annotations.Nullable;

/** The certificate that new connections get. It follows its files, as these are renewed. */
final class ServedCertificate {
  private static final System.Logger LOG = System.getLogger(ServedCertificate.class.getName());
  private static final Duration WARN_AHEAD = Duration.ofDays(7);

  private final ApiListener.Tls files;
  private final InstantSource clock;
  private volatile ApiCertificate served;

  /** What the files last held that could be used, which may not be valid yet. */
  private ApiCertificate newest;

  private List<Bytes> newestContent;
  private String lastWarning = "";

  ServedCertificate(ApiListener.Tls files, InstantSource clock) throws IOException {
    this.files = files;
    this.clock = clock;
    this.newestContent = content();
    this.newest = ApiCertificate.load(files.certificate(), files.key());
    this.served = newest;
  }

  ApiCertificate get() {
    return served;
  }

  /** Null unless readers will refuse it. */
  @Nullable String expiry() {
    return clock.instant().isAfter(served.validUntil())
        ? "The API's certificate expired at " + served.validUntil() + "."
        : null;
  }

  /**
   * Reads the files again. Files that are half renewed, or not valid now, never replace a good one.
   */
  void review() {
    String warning = "";
    try {
      List<Bytes> content = content();
      if (!content.equals(newestContent)) {
        newest = ApiCertificate.load(files.certificate(), files.key());
        newestContent = content;
      }
    } catch (IOException e) {
      warning = "The API keeps its certificate. " + e.getMessage() + " ";
    }
    Instant now = clock.instant();
    if (!newest.equals(served) && (newest.isValidAt(now) || !served.isValidAt(now))) {
      served = newest;
      LOG.log(Level.INFO, "The API serves a new certificate, valid until " + served.validUntil());
    }
    if (now.plus(WARN_AHEAD).isAfter(served.validUntil())) {
      warning +=
          "The API's certificate %s at %s. Renew %s, which needs no restart."
              .formatted(
                  expiry() == null ? "expires" : "expired",
                  served.validUntil(),
                  files.certificate());
    }
    if (!warning.isEmpty() && !warning.equals(lastWarning)) {
      LOG.log(Level.WARNING, warning.strip());
    }
    lastWarning = warning;
  }

  private List<Bytes> content() throws IOException {
    return List.of(
        Bytes.of(BoundedFile.read(files.certificate(), BoundedFile.SMALL_BYTES)),
        Bytes.of(BoundedFile.read(files.key(), BoundedFile.SMALL_BYTES)));
  }
}
