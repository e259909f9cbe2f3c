<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.evbuf</groupId>
    <artifactId>evbuf-parent</artifactId>
    <version>0.18.0</version>
  </parent>
  <artifactId>evbuf-cli</artifactId>

  <properties>
    <!-- Each *IT class is meant to pass on two cores. -->
    <it.forkCount>0.25C</it.forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-server</artifactId>
    </dependency>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-warmup</artifactId>
    </dependency>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-archive</artifactId>
    </dependency>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-monitor</artifactId>
    </dependency>
    <!-- Only to be packed into the tarball. -->
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-bench</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
      <version>4.1.0</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <version>4.3.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- The Java client as a Maven repository, which the tarball holds. -->
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <property name="top" value="${project.build.directory}/repository"/>
                <macrodef name="publish">
                  <attribute name="file"/>
                  <attribute name="as"/>
                  <attribute name="type"/>
                  <sequential>
                    <copy file="@{file}" tofile="${top}/org/evbuf/@{as}/${project.version}/@{as}-${project.version}.@{type}"/>
                  </sequential>
                </macrodef>
                <delete dir="${top}"/>
                <publish file="../pom.xml" as="evbuf-parent" type="pom"/>
                <publish file="../protocol/pom.xml" as="evbuf-protocol" type="pom"/>
                <publish file="${org.evbuf:evbuf-protocol:jar}" as="evbuf-protocol" type="jar"/>
                <publish file="../client/pom.xml" as="evbuf-client" type="pom"/>
                <publish file="${org.evbuf:evbuf-client:jar}" as="evbuf-client" type="jar"/>
                <checksum algorithm="SHA-1" fileext=".sha1">
                  <fileset dir="${top}"/>
                </checksum>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.8.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <finalName>evbuf-${project.version}</finalName>
              <appendAssemblyId>false</appendAssemblyId>
              <attach>false</attach>
              <tarLongFileMode>posix</tarLongFileMode>
              <descriptors>
                <descriptor>src/main/assembly/tarball.xml</descriptor>
              </descriptors>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!-- The Debian package is the tarball without the journal. -->
      <plugin>
        <groupId>org.vafer</groupId>
        <artifactId>jdeb</artifactId>
        <version>1.14</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>jdeb</goal>
            </goals>
            <configuration>
              <deb>${project.build.directory}/evbuf_${project.version}_all.deb</deb>
              <controlDir>${project.basedir}/src/main/deb/control</controlDir>
              <attach>false</attach>
              <dataSet>
                <data>
                  <type>archive</type>
                  <src>${project.build.directory}/evbuf-${project.version}.tar.gz</src>
                  <excludes>*/journal/**</excludes>
                  <mapper>
                    <type>perm</type>
                    <strip>1</strip>
                    <prefix>/usr/lib/evbuf/release</prefix>
                    <uid>0</uid>
                    <gid>0</gid>
                    <user>root</user>
                    <group>root</group>
                  </mapper>
                </data>
                <data>
                  <type>file</type>
                  <src>${project.basedir}/src/main/deb/relink</src>
                  <mapper>
                    <type>perm</type>
                    <prefix>/usr/lib/evbuf</prefix>
                    <filemode>755</filemode>
                  </mapper>
                </data>
                <data>
                  <type>file</type>
                  <src>${project.basedir}/src/main/deb/evbuf.conf</src>
                  <dst>/usr/lib/sysusers.d/evbuf.conf</dst>
                </data>
                <data>
                  <type>directory</type>
                  <src>${project.basedir}/src/main/dist/share</src>
                  <includes>*.service</includes>
                  <mapper>
                    <type>perm</type>
                    <prefix>/usr/lib/systemd/system</prefix>
                  </mapper>
                </data>
                <data>
                  <type>template</type>
                  <paths>
                    <path>/etc/evbuf</path>
                    <path>/usr/bin</path>
                  </paths>
                </data>
                <data>
                  <type>link</type>
                  <linkName>/usr/bin/evbuf</linkName>
                  <linkTarget>../../opt/evbuf/bin/evbuf</linkTarget>
                </data>
              </dataSet>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!-- The tests named *IT unpack the tarball and drive its command line. -->
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <version>3.6.1</version>
        <executions>
          <execution>
            <goals>
              <goal>integration-test</goal>
              <goal>verify</goal>
            </goals>
          </execution>
        </executions>
        <configuration>
          <forkCount>${it.forkCount}</forkCount>
          <systemPropertyVariables>
            <fork>0${surefire.forkNumber}</fork>
            <maven>${maven.home}/bin/mvn</maven>
            <mavenCache>${settings.localRepository}</mavenCache>
            <deb>${project.build.directory}/evbuf_${project.version}_all.deb</deb>
            <tarball>${project.build.directory}/evbuf-${project.version}.tar.gz</tarball>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
