package muster.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import muster.cli.Main;
import org.junit.jupiter.api.Test;

/** The manual points only at things that exist. */
class ManualTest {
  private static final Path ROOT = Path.of(System.getProperty("muster.root", ".."));
  private static final Pattern LINK = Pattern.compile("]\\(([^):\\s]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");
  private static final Pattern CLASS_NAME = Pattern.compile("`([A-Z][a-z]\\w*)`");
  // What follows "--" is for another command.
  private static final Pattern COMMAND =
      Pattern.compile("(?m)(?:^ *|`|sudo )(?:\\./|bin/)?muster ([a-z](?:(?! -- )[^`#|\n])*)");
  private static final Pattern OPTION = Pattern.compile("(?<![\\w-])--[a-z][a-z-]*");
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

  @Test
  void everyCommandInAnExampleHasItsOptions() throws IOException {
    List<Path> pages = new ArrayList<>(files(ROOT.resolve("docs"), ".md"));
    pages.add(ROOT.resolve("README.md"));
    List<String> options = new ArrayList<>();
    List<String> unknown = new ArrayList<>();
    for (Path page : pages) {
      String text = Files.readString(page).replace("\\\n", " ");
      for (MatchResult example : COMMAND.matcher(text).results().toList()) {
        String[] words = example.group(1).split("\\s+", -1);
        String help = help(words[0]);
        if (words.length > 1 && help.contains("\n  " + words[1] + "  ")) {
          help = help.contains("Commands:") ? help(words[0], words[1]) : help;
        }
        List<String> known = OPTION.matcher(help).results().map(MatchResult::group).toList();
        for (MatchResult option : OPTION.matcher(example.group(1)).results().toList()) {
          options.add(option.group());
          if (!known.contains(option.group())) {
            unknown.add(page.getFileName() + ": " + option.group() + " in " + example.group());
          }
        }
      }
    }
    assertThat(options).isNotEmpty();
    assertThat(unknown).isEmpty();
  }

  private static String help(String... command) {
    StringWriter out = new StringWriter();
    PrintWriter both = new PrintWriter(out);
    String[] arguments =
        Stream.concat(Stream.of(command), Stream.of("--help")).toArray(String[]::new);
    assertThat(Main.run(LabMain.commands(), both, both, arguments)).as(out::toString).isZero();
    assertThat(out.toString()).startsWith("Usage: muster " + String.join(" ", command));
    return out.toString();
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
