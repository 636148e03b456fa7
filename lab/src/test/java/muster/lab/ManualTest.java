package muster.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The manual points only at things that exist. */
class ManualTest {
  private static final Path ROOT = Path.of(System.getProperty("muster.root", ".."));
  private static final Pattern LINK = Pattern.compile("]\\(([^):\\s]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");
  private static final Pattern CLASS_NAME = Pattern.compile("`([A-Z][a-z]\\w*)`");
  private static final Pattern MODULE = Pattern.compile("<module>(.*)</module>");

  @Test
  void everyLinkLeadsToAFileAndItsHeading() throws IOException {
    List<Path> pages = new ArrayList<>(files(ROOT.resolve("docs"), ".md"));
    pages.addAll(files(ROOT.resolve("spec"), ".md"));
    pages.addAll(files(ROOT.resolve("journal"), ".md"));
    Stream.of("README.md", "CHANGELOG.md", "bench/README.md", "checker/README.md")
        .map(ROOT::resolve)
        .forEach(pages::add);
    List<String> broken = new ArrayList<>();
    for (Path page : pages) {
      for (String link : matches(LINK, page)) {
        if (!resolves(page, link)) {
          broken.add(ROOT.relativize(page) + ": " + link);
        }
      }
    }
    assertThat(broken).isEmpty();
  }

  @Test
  void everyClassOnARecordsWayHasItsFile() throws IOException {
    List<String> sources = new ArrayList<>();
    for (String module : matches(MODULE, ROOT.resolve("pom.xml"))) {
      for (Path file : files(ROOT.resolve(module).resolve("src/main/java"), ".java")) {
        sources.add(file.getFileName().toString());
      }
    }
    assertThat(matches(CLASS_NAME, ROOT.resolve("docs/architecture.md")))
        .isNotEmpty()
        .filteredOn(name -> !sources.contains(name + ".java"))
        .isEmpty();
  }

  private static boolean resolves(Path page, String link) throws IOException {
    String[] parts = link.split("#", 2);
    Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
    return Files.exists(target)
        && (parts.length == 1
            || matches(HEADING, target).stream()
                .map(ManualTest::anchor)
                .anyMatch(parts[1]::equals));
  }

  private static String anchor(String heading) {
    return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-');
  }

  private static List<String> matches(Pattern pattern, Path file) throws IOException {
    return pattern.matcher(Files.readString(file)).results().map(match -> match.group(1)).toList();
  }

  private static List<Path> files(Path folder, String suffix) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(path -> path.toString().endsWith(suffix)).toList();
    }
  }
}
