package muster.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.io.disk.BoundedFile;
import muster.io.folder.KeyFile;
import muster.proof.crypto.SigningKey;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that opens a key. Nothing is asked unless that key has a passphrase. */
public final class Passphrase {
  private static final String VARIABLE = "MUSTER_PASSPHRASE_FILE";

  /** Java has no console while the output is redirected, though the input is a terminal. */
  private static final String ASK =
      """
      modes=$(stty -g) || exit
      trap 'stty "$modes"; echo >/dev/tty' EXIT
      trap 'exit 1' HUP INT QUIT TERM
      stty -echo && printf %s "$1" >/dev/tty && IFS= read -r line && printf %s "$line"
      """;

  @Option(
      names = "--passphrase-file",
      paramLabel = "FILE",
      description = "Read the key's passphrase from this file's first line, and do not ask for it.")
  private @Nullable Path file;

  /** The options that give a key a passphrase. */
  public static final class New {
    private static final int MIN_CHARS = 10;

    @Option(names = "--ask-passphrase", description = "Ask for a passphrase for the new key.")
    private boolean asks;

    @Option(
        names = "--new-passphrase-file",
        paramLabel = "FILE",
        description = "Take the new passphrase from this file's first line.")
    private @Nullable Path file;

    public boolean isGiven() {
      return asks || file != null;
    }

    public String read() throws IOException {
      String instead = "Give --new-passphrase-file.";
      String text = file != null ? firstLineOf(file) : ask("New passphrase: ", instead);
      if (text.length() < MIN_CHARS) {
        throw CommandFailure.badInput(
            "A passphrase needs " + MIN_CHARS + " characters at least.",
            "Nothing was changed. Use five or six random words.");
      }
      if (file == null && !text.equals(ask("The same again: ", instead))) {
        throw CommandFailure.badInput("The two passphrases differ.", "Nothing was changed.");
      }
      return text;
    }
  }

  public SigningKey open(Path folder) throws IOException {
    KeyFile key = KeyFile.in(folder);
    if (!key.hasPassphrase()) {
      return key.open(null);
    }
    String named = file != null ? file.toString() : System.getenv(VARIABLE);
    return key.open(
        named != null && !named.isEmpty()
            ? firstLineOf(Path.of(named))
            : ask(
                "Passphrase of " + folder + ": ", "Name a file that has it in " + VARIABLE + "."));
  }

  private static String ask(String prompt, String instead) throws IOException {
    Process shell =
        new ProcessBuilder("/bin/sh", "-c", ASK, "sh", prompt)
            .redirectInput(Redirect.INHERIT)
            .redirectError(Redirect.DISCARD)
            .start();
    byte[] typed = shell.getInputStream().readAllBytes();
    if (shell.onExit().join().exitValue() != 0) {
      throw CommandFailure.badInput(
          "A passphrase is needed, and there is no terminal at which to ask for it.", instead);
    }
    String text = new String(typed, Charset.forName(System.getProperty("stdin.encoding"), UTF_8));
    if (text.contains("\uFFFD")) {
      throw CommandFailure.badInput(
          "That passphrase is not text in this locale.", "Set one such as LC_ALL=C.UTF-8.");
    }
    return text;
  }

  /** It may be a pipe. */
  private static String firstLineOf(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      ByteBuffer bytes = ByteBuffer.wrap(in.readNBytes(BoundedFile.SMALL_BYTES));
      String text = UTF_8.newDecoder().decode(bytes).toString();
      // Notepad starts a file with a mark that nobody could type.
      return text.replaceFirst("^\uFEFF", "").lines().findFirst().orElse("");
    } catch (CharacterCodingException _) {
      throw CommandFailure.badInput(file + " is not UTF-8 text.", "Name another file.");
    }
  }
}
