package muster.cli.phone;

import static muster.proof.codec.MalformedException.require;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import muster.cli.CommandFailure;
import muster.proof.codec.MalformedException;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** The forms that a gateway serves, and in {@code old/} those that it only still accepts. */
record FormFolder(List<Form> offered, List<Form> old) {
  private static final List<String> SHIPPED = List.of("road", "delivery", "casualty");

  record Form(XForm blank, FormRules rules, ServedFile xml, Map<String, ServedFile> media) {}

  /** Makes a folder with the forms that come with Muster. */
  static void create(Path folder) throws IOException {
    Files.createDirectories(folder);
    for (String form : SHIPPED) {
      for (String name : List.of(form + ".xml", form + ".json")) {
        try (InputStream in = Objects.requireNonNull(FormFolder.class.getResourceAsStream(name))) {
          Files.copy(in, folder.resolve(name));
        }
      }
    }
  }

  static FormFolder read(Path folder) throws IOException {
    List<Form> offered = formsIn(folder);
    if (offered.isEmpty()) {
      throw CommandFailure.badInput(
          folder + " has no form, as NAME.xml.",
          "Name a folder that does not exist, to get three forms to start from.");
    }
    Set<String> ids = new HashSet<>();
    for (Form form : offered) {
      if (!ids.add(form.blank.id())) {
        throw CommandFailure.badInput(
            "Two forms have the id " + form.blank.id() + ".",
            "Move the older one to " + folder.resolve("old") + ".");
      }
    }
    return new FormFolder(offered, formsIn(folder.resolve("old")));
  }

  /** That version of a form if it is here, or else the one on offer. */
  Form find(String id, @Nullable String version) {
    Stream<Form> exact =
        Stream.concat(offered.stream(), old.stream())
            .filter(form -> form.blank.version().equals(version));
    return Stream.concat(exact, offered.stream())
        .filter(form -> form.blank.id().equals(id))
        .findFirst()
        .orElseThrow(
            () -> new PhoneRefusal(404, "This unit has no form with the id \"" + id + "\"."));
  }

  static boolean isListed(Path file) {
    return Files.isRegularFile(file) && !file.toFile().isHidden();
  }

  private static List<Form> formsIn(Path folder) throws IOException {
    List<Form> forms = new ArrayList<>();
    for (Path file : filesIn(folder)) {
      if (file.toString().toLowerCase(Locale.ROOT).endsWith(".xml")) {
        forms.add(form(file));
      }
    }
    return forms;
  }

  private static Form form(Path file) throws IOException {
    String name = PathUtils.getBaseName(file);
    Map<String, ServedFile> media = new TreeMap<>();
    for (Path each : filesIn(file.resolveSibling(name + "-media"))) {
      media.put(each.getFileName().toString(), ServedFile.of(() -> Files.newInputStream(each)));
    }
    Path reading = file;
    try {
      byte[] xml = Files.readAllBytes(file);
      XForm blank = XForm.parse(xml);
      reading = file.resolveSibling(name + ".json");
      require(Files.exists(reading), "it is missing, and must say which records the form makes");
      FormRules rules = new FormRules(blank, Files.readAllBytes(reading));
      return new Form(blank, rules, ServedFile.of(() -> new ByteArrayInputStream(xml)), media);
    } catch (MalformedException e) {
      throw CommandFailure.badInput(reading + ": " + e.getMessage() + ".", "See docs/phones.md.");
    }
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> all = Files.list(folder)) {
      return all.filter(FormFolder::isListed).sorted().toList();
    }
  }
}
