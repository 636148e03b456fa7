package muster.api;

import java.io.IOException;
import java.util.Objects;

/**
 * What a guard learned when it looked for something. A failure to look is {@link Unknown}, never
 * {@link Absent}, and a step that cannot be undone stops on it.
 */
public sealed interface Finding<T> {
  /** It is there. Even a source that lacks much can show this. */
  record Found<T>(T value) implements Finding<T> {}

  /** It is shown not to be there, by a complete proof or an unbroken log. */
  record Absent<T>() implements Finding<T> {}

  /** It may be there. The reason is a clause for the user, such as "h3 is provisional". */
  record Unknown<T>(String reason) implements Finding<T> {}

  /** One attempt to look. */
  interface Look<T> {
    Finding<T> look() throws IOException;
  }

  /** What the attempt found, or unknown if it failed. */
  static <T> Finding<T> of(Look<T> attempt) {
    try {
      return attempt.look();
    } catch (IOException e) {
      return new Unknown<>(Objects.requireNonNullElse(e.getMessage(), e.toString()));
    }
  }
}
