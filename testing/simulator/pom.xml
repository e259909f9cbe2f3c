<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.evbuf</groupId>
    <artifactId>evbuf-parent</artifactId>
    <version>0.18.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>evbuf-simulator</artifactId>

  <properties>
    <!-- Pauses take no simulated time, so only the collector's throughput counts. -->
    <!-- Each planted bug compiles its own copy of the classes. -->
    <argLine>-XX:TieredStopAtLevel=1 -XX:+UseParallelGC -XX:ReservedCodeCacheSize=1536m</argLine>
    <!-- The tests run side by side as threads. -->
    <forkCount>1</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-server</artifactId>
    </dependency>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-checker</artifactId>
    </dependency>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-client</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.errorprone</groupId>
      <artifactId>error_prone_annotations</artifactId>
      <version>2.42.0</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.javassist</groupId>
      <artifactId>javassist</artifactId>
      <version>3.33.0-GA</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
