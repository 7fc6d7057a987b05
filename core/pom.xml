<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.gngtree</groupId>
    <artifactId>gngtree-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>gngtree-core</artifactId>

  <dependencies>
  </dependencies>
</project>
