package muster.depot.phone;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import muster.proof.codec.MalformedException;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.w3c.dom.ProcessingInstruction;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.DefaultHandler;

/** XML as forms use it: elements are known by their local names, and there is no DOCTYPE. */
public final class Xml {
  private static final int MAX_DEPTH = 40;

  /** XML forbids a reference to a control character, but JavaRosa writes one for pasted text. */
  private static final Pattern CDATA_OR_CONTROL =
      Pattern.compile("(?s)<!\\[CDATA\\[.*?(?:]]>|\\z)|&#([0-8]|1[124-9]|2\\d|3[01]);");

  /** The processing instruction in which such a character passes the parser. */
  private static final String CONTROL = "control-character";

  private Xml() {}

  public static Element parse(byte[] bytes) {
    try {
      Element root =
          builder().parse(new ByteArrayInputStream(wrapControls(bytes))).getDocumentElement();
      unwrapControls(root);
      return root;
    } catch (SAXException | IOException e) {
      String line = e instanceof SAXParseException at ? " on line " + at.getLineNumber() : "";
      throw new MalformedException(
          "bad XML" + line + ": " + String.valueOf(e.getMessage()).replaceFirst("\\.$", ""));
    }
  }

  static List<Element> children(Element parent) {
    List<Element> children = new ArrayList<>();
    for (var node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
      if (node instanceof Element child) {
        children.add(child);
      }
    }
    return children;
  }

  /** All elements at a path, such as {@code meta/instanceID}, below this one. */
  public static List<Element> at(Element parent, String path) {
    Stream<Element> found = Stream.of(parent);
    for (String name : path.split("/", -1)) {
      if (!name.isEmpty()) {
        found =
            found
                .flatMap(each -> children(each).stream())
                .filter(each -> each.getLocalName().equals(name));
      }
    }
    return found.toList();
  }

  /** The element and all below it. */
  static Stream<Element> tree(Element top) {
    return Stream.concat(Stream.of(top), children(top).stream().flatMap(Xml::tree));
  }

  /** The text of the first, or nothing. */
  public static String text(List<Element> elements) {
    return elements.isEmpty() ? "" : elements.getFirst().getTextContent().strip();
  }

  static Element root(String namespace, String name) {
    var document = builder().newDocument();
    return (Element) document.appendChild(document.createElementNS(namespace, name));
  }

  static Element add(Element parent, String name) {
    return (Element)
        parent.appendChild(
            parent.getOwnerDocument().createElementNS(parent.getNamespaceURI(), name));
  }

  static void add(Element parent, String name, String text) {
    add(parent, name).setTextContent(text);
  }

  static byte[] bytes(Element root) {
    var out = new ByteArrayOutputStream();
    try {
      TransformerFactory.newDefaultInstance()
          .newTransformer()
          .transform(new DOMSource(root), new StreamResult(out));
    } catch (TransformerException e) {
      throw new IllegalStateException(e);
    }
    return out.toByteArray();
  }

  private static byte[] wrapControls(byte[] xml) {
    return CDATA_OR_CONTROL
        .matcher(new String(xml, ISO_8859_1))
        .replaceAll(found -> found.group(1) == null ? "$0" : "<?" + CONTROL + " $1?>")
        .getBytes(ISO_8859_1);
  }

  private static void unwrapControls(Node parent) {
    for (Node node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
      if (node instanceof ProcessingInstruction wrapped
          && wrapped.getTarget().equals(CONTROL)
          && wrapped.getData().matches("\\d\\d?")) {
        String character = Character.toString(Integer.parseInt(wrapped.getData()));
        parent.insertBefore(parent.getOwnerDocument().createTextNode(character), node);
      }
      unwrapControls(node);
    }
  }

  private static DocumentBuilder builder() {
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      factory.setAttribute("jdk.xml.maxElementDepth", MAX_DEPTH);
      DocumentBuilder builder = factory.newDocumentBuilder();
      builder.setErrorHandler(new DefaultHandler());
      return builder;
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException(e);
    }
  }
}
