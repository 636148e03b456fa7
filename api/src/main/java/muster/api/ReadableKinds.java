package muster.api;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a token may read, and until when. */
public record ReadableKinds(boolean allKinds, List<String> kinds, @Nullable Long expiresMillis) {
  public static final String PATH = "/v1/token";

  /** {@code kinds} is null for every kind. */
  public static ReadableKinds of(@Nullable List<String> kinds, @Nullable Instant expires) {
    return new ReadableKinds(
        kinds == null,
        Objects.requireNonNullElse(kinds, List.of()),
        expires == null ? null : expires.toEpochMilli());
  }

  public boolean includes(String kind, Instant now) {
    return (allKinds || kinds.contains(kind))
        && (expiresMillis == null || now.toEpochMilli() < expiresMillis);
  }
}
