<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.evbuf</groupId>
    <artifactId>evbuf-parent</artifactId>
    <version>0.18.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>evbuf-checker</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-protocol</artifactId>
    </dependency>
  </dependencies>
</project>
