package muster.proof.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Plays the cases in {@code src/test/resources/transcripts}. */
class TranscriptTest {
  private static final Path FOLDER = Path.of("src/test/resources/transcripts");

  @TestFactory
  List<DynamicTest> cases() throws IOException {
    List<DynamicTest> cases = new ArrayList<>();
    try (Stream<Path> files = Files.list(FOLDER)) {
      for (Path file : files.filter(one -> one.toString().endsWith(".txt")).sorted().toList()) {
        for (String text : Files.readString(file).split("(?m)^(?=case )", -1)) {
          List<String> lines =
              text.lines().map(line -> line.replaceAll("#.*", "").strip()).toList();
          cases.add(DynamicTest.dynamicTest(lines.getFirst(), () -> play(lines)));
        }
      }
    }
    assertThat(cases).hasSizeGreaterThan(40);
    return cases;
  }

  private static void play(List<String> lines) {
    Transcript transcript = new Transcript();
    for (String line : lines.stream().skip(1).filter(one -> !one.isEmpty()).toList()) {
      List<String> words = List.of(line.split(" +", -1));
      List<String> found = transcript.play(words);
      if (found != null) {
        assertThat(found.isEmpty() ? List.of("-") : found)
            .as("%s: %s", lines.getFirst(), line)
            .containsExactlyInAnyOrderElementsOf(words.subList(2, words.size()));
      }
    }
  }
}
