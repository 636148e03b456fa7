package muster.depot.phone;

import static muster.proof.codec.MalformedException.require;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.io.disk.BadFolderException;
import muster.proof.codec.MalformedException;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;

/**
 * The forms that a gateway serves, and in {@code old/} those that it only still accepts.
 *
 * @param problems why any file could not be used
 */
public record FormFolder(List<Form> offered, List<Form> old, List<String> problems) {
  private static final String XML = ".xml";
  private static final List<String> SHIPPED = List.of("road", "delivery", "casualty");

  record Form(
      Path file, XForm blank, FormRules rules, ServedFile xml, Map<String, ServedFile> media) {}

  /** Makes a folder with the forms that come with Muster. */
  public static void create(Path folder) throws IOException {
    Files.createDirectories(folder);
    for (String form : SHIPPED) {
      for (String name : List.of(form + ".xml", form + ".json")) {
        try (InputStream in = Objects.requireNonNull(FormFolder.class.getResourceAsStream(name))) {
          Files.copy(in, folder.resolve(name));
        }
      }
    }
  }

  /** Fails only if there is no form to offer. */
  static FormFolder read(Path folder) throws IOException {
    return new FormFolder(List.of(), List.of(), List.of()).readAgain(folder);
  }

  /** The same, but a form whose files have gone wrong stays as it is here. */
  FormFolder readAgain(Path folder) throws IOException {
    List<String> wrong = new ArrayList<>();
    Map<String, List<Form>> byId =
        formsIn(folder, offered, wrong).stream()
            .collect(
                Collectors.groupingBy(
                    form -> form.blank.id(), LinkedHashMap::new, Collectors.toList()));
    List<Form> forms = new ArrayList<>();
    byId.forEach((id, namesakes) -> {
      if (namesakes.size() == 1) {
        forms.addAll(namesakes);
      } else {
        wrong.add(
            "Two forms have the id %s. Move the older one to %s."
                .formatted(id, folder.resolve("old")));
        offered.stream().filter(form -> form.blank.id().equals(id)).forEach(forms::add);
      }
    });
    if (forms.isEmpty()) {
      throw wrong.isEmpty()
          ? new BadFolderException(
              folder + " has no form, as NAME.xml.",
              "Name a folder that does not exist, to get three forms to start from.")
          : new BadFolderException(String.join(" ", wrong), "See docs/reference/phones.md.");
    }
    return new FormFolder(forms, formsIn(folder.resolve("old"), old, wrong), wrong);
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

  private static List<Form> formsIn(Path folder, List<Form> lastGood, List<String> wrong)
      throws IOException {
    List<Form> forms = new ArrayList<>();
    for (Path file : filesIn(folder)) {
      try {
        if (file.toString().toLowerCase(Locale.ROOT).endsWith(XML)) {
          forms.add(form(file));
        }
      } catch (IOException | RuntimeException e) {
        wrong.add((e instanceof MalformedException ? e.getMessage() : file + ": " + e) + ".");
        lastGood.stream().filter(form -> form.file.equals(file)).forEach(forms::add);
      }
    }
    return forms;
  }

  private static Form form(Path file) throws IOException {
    Map<String, ServedFile> media = new TreeMap<>();
    for (Path each : filesIn(sibling(file, "-media"))) {
      media.put(
          FilenameUtils.getName(each.toUri().getPath()),
          ServedFile.of(() -> Files.newInputStream(each)));
    }
    Path reading = file;
    try {
      byte[] xml = Files.readAllBytes(file);
      XForm blank = XForm.parse(xml);
      reading = sibling(file, ".json");
      require(Files.exists(reading), "it is missing, and must say which records the form makes");
      FormRules rules = new FormRules(blank, Files.readAllBytes(reading));
      byte[] served = XForm.withoutServer(xml);
      return new Form(
          file, blank, rules, ServedFile.of(() -> new ByteArrayInputStream(served)), media);
    } catch (MalformedException e) {
      throw new MalformedException(reading + ": " + e.getMessage());
    }
  }

  /** A URI keeps a name's bytes, which its text does not where the locale cannot spell it. */
  private static Path sibling(Path xml, String ending) {
    String uri = xml.toUri().toString();
    return Path.of(URI.create(uri.substring(0, uri.length() - XML.length()) + ending));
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
