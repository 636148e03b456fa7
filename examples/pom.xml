<?xml version="1.0" encoding="UTF-8"?>
<!-- A project of its own, which embeds Muster from the release archive's maven/ folder. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>dispatch-desk</artifactId>
  <version>1</version>

  <properties>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>

  <repositories>
    <repository>
      <id>muster</id>
      <url>${project.baseUri}../maven</url>
    </repository>
  </repositories>

  <dependencies>
    <!-- To write and read only, name the artifact `client`. To check proofs only, name `proof`. -->
    <dependency>
      <groupId>muster</groupId>
      <artifactId>depot</artifactId>
      <version>0.5.1</version>
    </dependency>
  </dependencies>

  <build>
    <sourceDirectory>.</sourceDirectory>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.14.1</version>
      </plugin>
      <!-- Puts the libraries in target/dependency. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <executions>
          <execution>
            <phase>compile</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
