<?xml version="1.0" encoding="UTF-8"?>
<h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml"
    xmlns:jr="http://openrosa.org/javarosa" xmlns:orx="http://openrosa.org/xforms"
    xmlns:odk="http://www.opendatakit.org/xforms">
  <h:head>
    <h:title>Casualty</h:title>
    <model>
      <submission odk:client-editable="true"/>
      <instance>
        <data id="casualty" version="1">
          <site/><tag/><triage/><age/>
          <geometry/><photo/><remark/><finished/>
          <meta><instanceID/></meta>
        </data>
      </instance>
      <bind nodeset="/data/site" type="string" required="true()"/>
      <bind nodeset="/data/tag" type="string" required="true()"/>
      <bind nodeset="/data/triage" type="string" required="true()"/>
      <bind nodeset="/data/age" type="int" constraint=". &gt;= 0 and . &lt; 130"/>
      <bind nodeset="/data/geometry" type="geopoint"/>
      <bind nodeset="/data/photo" type="binary" orx:max-pixels="1600"/>
      <bind nodeset="/data/remark" type="string"/>
      <bind nodeset="/data/finished" type="dateTime" jr:preload="timestamp" jr:preloadParams="end"/>
      <bind nodeset="/data/meta/instanceID" type="string" readonly="true()" jr:preload="uid"/>
    </model>
  </h:head>
  <h:body>
    <input ref="/data/site"><label>Ward or site, such as ward-4</label></input>
    <input ref="/data/tag"><label>Number on the triage tag. Give no name.</label></input>
    <select1 ref="/data/triage">
      <label>Triage</label>
      <item><label>Immediate (red)</label><value>immediate</value></item>
      <item><label>Delayed (yellow)</label><value>delayed</value></item>
      <item><label>Minor (green)</label><value>minor</value></item>
      <item><label>Dead (black)</label><value>dead</value></item>
    </select1>
    <input ref="/data/age"><label>Age in years</label></input>
    <input ref="/data/geometry"><label>Place</label></input>
    <upload ref="/data/photo" mediatype="image/*"><label>Photo</label></upload>
    <input ref="/data/remark"><label>Remark</label></input>
  </h:body>
</h:html>
