package muster.depot.phone;

import static muster.proof.codec.MalformedException.require;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/**
 * What the gateway needs of a blank form, in order to read a filled one. A path is like {@code
 * /items/amount}, and that of the whole form is empty.
 *
 * @param title never empty, since Collect throws away a whole list that has a form with no name
 * @param types the type at each path
 * @param required the questions that are always asked, and must always be answered
 * @param endTime the path at which the phone notes when the form was finished, if any
 */
record XForm(
    String id,
    String version,
    String title,
    Map<String, String> types,
    Set<String> repeats,
    Set<String> required,
    @Nullable String endTime) {
  static XForm parse(byte[] bytes) {
    Element html = Xml.parse(bytes);
    List<Element> instances = Xml.at(html, "head/model/instance");
    require(
        !instances.isEmpty() && Xml.children(instances.getFirst()).size() == 1,
        "it is not an XForm, since it has no primary instance");
    Element data = Xml.children(instances.getFirst()).getFirst();
    instances.getFirst().removeChild(data);
    require(!data.getAttribute("id").isBlank(), "its instance has no id");
    Map<String, String> types = new LinkedHashMap<>();
    Xml.tree(data).forEach(each -> types.put(pathOf(each), ""));
    require(types.containsKey("/meta/instanceID"), "it has no meta/instanceID");
    require(
        Xml.at(html, "head/model/submission").stream()
            .noneMatch(each -> each.hasAttribute("base64RsaPublicKey")),
        "it is encrypted, so the unit could not read its answers");
    String endTime = null;
    Set<String> required = new TreeSet<>();
    Set<String> conditional = new TreeSet<>();
    for (Element bind : Xml.at(html, "head/model/bind")) {
      String path = nodeset(bind);
      if (bind.hasAttribute("type")) {
        types.replace(path, bind.getAttribute("type").replaceFirst(".*:", ""));
      }
      if (bind.getAttribute("required").strip().equals("true()") && types.containsKey(path)) {
        required.add(path);
      }
      if (bind.hasAttribute("relevant")) {
        conditional.add(path);
      }
      if (bind.getAttributeNS("http://openrosa.org/javarosa", "preloadParams").equals("end")) {
        endTime = path;
      }
    }
    required.removeIf(path -> conditional.stream().anyMatch(outer -> isWithin(path, outer)));
    // A group has no answer of its own.
    Xml.tree(data)
        .filter(each -> !Xml.children(each).isEmpty())
        .map(XForm::pathOf)
        .forEach(required::remove);
    Set<String> repeats =
        Xml.tree(html)
            .filter(each -> each.getLocalName().equals("repeat") && each.hasAttribute("nodeset"))
            .map(XForm::nodeset)
            .collect(Collectors.toSet());
    require(types.keySet().containsAll(repeats), "a repeat's nodeset is not a full path");
    String title = Xml.text(Xml.at(html, "head/title"));
    return new XForm(
        data.getAttribute("id"),
        data.getAttribute("version"),
        title.isEmpty() ? data.getAttribute("id") : title,
        types,
        repeats,
        required,
        endTime);
  }

  /** The form with no server of its own, to which Collect would post in place of the unit. */
  static byte[] withoutServer(byte[] bytes) {
    Element html = Xml.parse(bytes);
    List<Element> addressed =
        Xml.at(html, "head/model/submission").stream()
            .filter(each -> each.hasAttribute("action"))
            .toList();
    for (Element submission : addressed) {
      submission.removeAttribute("action");
      submission.removeAttribute("method");
    }
    return addressed.isEmpty() ? bytes : Xml.bytes(html);
  }

  private static String pathOf(Element element) {
    return element.getParentNode() instanceof Element parent
        ? pathOf(parent) + "/" + element.getLocalName()
        : "";
  }

  static boolean isWithin(String path, String outer) {
    return (path + "/").startsWith(outer + "/");
  }

  /** The path of the one question or group with this name, or whose path ends so. */
  String pathNamed(String name) {
    List<String> paths =
        types.containsKey(name)
            ? List.of(name)
            : types.keySet().stream().filter(path -> path.endsWith("/" + name)).toList();
    require(!paths.isEmpty(), "the form has no question \"" + name + "\"");
    require(
        paths.size() == 1, "\"" + name + "\" could be any of " + paths + ", so write one of those");
    return paths.getFirst();
  }

  boolean isFile(String path) {
    return "binary".equals(types.get(path));
  }

  private static String nodeset(Element element) {
    String path = element.getAttribute("nodeset").strip().replaceAll("[^/]*:", "");
    return path.startsWith("/") ? path.replaceFirst("/[^/]*", "") : "/" + path;
  }
}
