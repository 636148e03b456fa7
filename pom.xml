<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>muster</groupId>
  <artifactId>muster</artifactId>
  <version>0.5.0</version>
  <packaging>pom</packaging>
  <description>A leaderless field record store with completeness proofs</description>

  <modules>
    <module>proof</module>
    <module>merge</module>
    <module>transport</module>
    <module>protocol</module>
    <module>io</module>
    <module>testkit</module>
    <module>api</module>
    <module>client</module>
    <module>depot</module>
    <module>hub</module>
    <module>cli</module>
    <module>lab</module>
  </modules>

  <properties>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <errorprone.flags>-Xplugin:ErrorProne -XepDisableWarningsInGeneratedCode</errorprone.flags>
    <!-- Test JVMs for each module: one for each eight cores, and at least one. -->
    <test.forks>0.125C</test.forks>
    <!-- More flags for each test JVM. -->
    <test.jvm></test.jvm>
    <!-- Native code for x86-64 Linux. The profiles below have that of other platforms. -->
    <native.corretto>linux-x86_64</native.corretto>
    <native.epoll>linux-x86_64</native.epoll>
    <!-- The beginnings of the native files' names that stay in muster.jar. -->
    <native.kept>com/amazon/|META-INF/native/|linux/amd64/|librocksdbjni-linux64</native.kept>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency>
        <groupId>io.netty</groupId>
        <artifactId>netty-bom</artifactId>
        <version>4.2.21.Final</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <!-- Jazzer would otherwise bring parts of an older JUnit. -->
      <dependency>
        <groupId>org.junit</groupId>
        <artifactId>junit-bom</artifactId>
        <version>6.1.3</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
    </dependencies>
  </dependencyManagement>

  <dependencies>
    <dependency>
      <groupId>org.jspecify</groupId>
      <artifactId>jspecify</artifactId>
      <version>1.0.1</version>
    </dependency>
    <!-- Every module has it, and a project that embeds one gets no native code unless it asks. -->
    <dependency>
      <groupId>software.amazon.cryptools</groupId>
      <artifactId>AmazonCorrettoCryptoProvider</artifactId>
      <version>2.5.0</version>
      <classifier>${native.corretto}</classifier>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>6.1.3</version>
      <scope>test</scope>
    </dependency>
    <!-- For @ExpectedToFail, which marks the test of a known bug. -->
    <dependency>
      <groupId>org.junit-pioneer</groupId>
      <artifactId>junit-pioneer</artifactId>
      <version>2.3.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>3.27.7</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.3.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.14.1</version>
        <configuration>
          <parameters>true</parameters>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.4.2</version>
      </plugin>
      <plugin>
        <artifactId>maven-deploy-plugin</artifactId>
        <version>3.1.4</version>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.5.4</version>
        <configuration>
          <forkCount>${test.forks}</forkCount>
          <!-- Some thirty of these JVMs run at once, and each would take a quarter of the memory. -->
          <argLine>-Xmx4g ${test.jvm} --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow</argLine>
          <!-- A test that hangs fails by name, with its threads, and the rest still run. -->
          <properties>
            <configurationParameters>
              junit.jupiter.execution.timeout.default = 15 m
              junit.jupiter.execution.timeout.threaddump.enabled = true
            </configurationParameters>
          </properties>
          <systemPropertyVariables>
            <muster.root>${maven.multiModuleProjectDirectory}</muster.root>
            <muster.shared>${maven.multiModuleProjectDirectory}/../shared</muster.shared>
          </systemPropertyVariables>
        </configuration>
      </plugin>
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <version>3.11.0</version>
        <configuration>
          <java>
            <googleJavaFormat>
              <version>2.0.0</version>
            </googleJavaFormat>
          </java>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>linux-arm64</id>
      <activation>
        <os>
          <name>linux</name>
          <arch>aarch64</arch>
        </os>
      </activation>
      <properties>
        <native.corretto>linux-aarch_64</native.corretto>
        <native.epoll>linux-aarch_64</native.epoll>
        <native.kept>com/amazon/|META-INF/native/|linux/aarch64/|librocksdbjni-linux-aarch64</native.kept>
      </properties>
    </profile>
    <!-- Hubs need Linux, so macOS gets only the faster signatures. -->
    <profile>
      <id>macos-arm64</id>
      <activation>
        <os>
          <family>mac</family>
          <arch>aarch64</arch>
        </os>
      </activation>
      <properties>
        <native.corretto>osx-aarch_64</native.corretto>
        <native.kept>com/amazon/</native.kept>
      </properties>
    </profile>
    <profile>
      <id>macos-x86-64</id>
      <activation>
        <os>
          <family>mac</family>
          <arch>x86_64</arch>
        </os>
      </activation>
      <properties>
        <native.corretto>osx-x86_64</native.corretto>
        <native.kept>com/amazon/</native.kept>
      </properties>
    </profile>
    <!-- The build of launch/build. It has a folder of its own, so that tests can run meanwhile. -->
    <profile>
      <id>bundle</id>
      <build>
        <directory>${project.basedir}/target/bundle</directory>
      </build>
    </profile>
    <!-- A folder for the lint's classes, so that it can run beside the tests. -->
    <profile>
      <id>apart</id>
      <build>
        <directory>${project.basedir}/target/lint</directory>
      </build>
    </profile>
    <!-- Tests what is compiled already, and changes no class, so that several runs can share them. -->
    <profile>
      <id>compiled</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-resources-plugin</artifactId>
            <configuration>
              <skip>true</skip>
            </configuration>
          </plugin>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <skipMain>true</skipMain>
              <skip>true</skip>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
    <!-- Error Prone on all code, and NullAway on the source alone. -->
    <profile>
      <id>lint</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <showWarnings>true</showWarnings>
              <failOnWarning>true</failOnWarning>
              <annotationProcessorPaths>
                <path>
                  <groupId>com.google.errorprone</groupId>
                  <artifactId>error_prone_core</artifactId>
                  <version>2.53.0</version>
                </path>
                <path>
                  <groupId>com.uber.nullaway</groupId>
                  <artifactId>nullaway</artifactId>
                  <version>0.14.4</version>
                </path>
              </annotationProcessorPaths>
            </configuration>
            <executions>
              <execution>
                <id>default-compile</id>
                <configuration>
                  <compilerArgs combine.children="append">
                    <arg>-XDcompilePolicy=simple</arg>
                    <arg>--should-stop=ifError=FLOW</arg>
                    <arg>${errorprone.flags} -Xep:NullAway:ERROR -XepOpt:NullAway:AnnotatedPackages=muster -XepOpt:NullAway:ExcludedFieldAnnotations=picocli.CommandLine.Option,picocli.CommandLine.Parameters,picocli.CommandLine.Mixin,picocli.CommandLine.Spec,picocli.CommandLine.ParentCommand</arg>
                  </compilerArgs>
                </configuration>
              </execution>
              <execution>
                <id>default-testCompile</id>
                <configuration>
                  <compilerArgs>
                    <arg>-XDcompilePolicy=simple</arg>
                    <arg>--should-stop=ifError=FLOW</arg>
                    <arg>${errorprone.flags} -Xep:NullAway:OFF -XepOpt:NullAway:AnnotatedPackages=muster</arg>
                  </compilerArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
