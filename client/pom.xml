<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.gngtree</groupId>
    <artifactId>gngtree-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>gngtree-client</artifactId>

  <properties>
    <!-- Applications use this module, so it is compiled against the language and class library of Java 17. -->
    <maven.compiler.release>17</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.gngtree</groupId>
      <artifactId>gngtree-api</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Java 17 refuses the parent's JVM options. -->
          <argLine combine.self="override"/>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
